# First install deploy/systemd/steadycall.sysctl on every host. Pods inherit BBR from their host, and cannot raise rmem_max.
# steadycall keygen deploy/kubernetes/secrets
# kubectl apply --kustomize deploy/kubernetes
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: steadycall
resources:
  - namespace.yaml
  - store.yaml
  - gateway.yaml
  - sfu.yaml
  - autoscaling.yaml
images:
  # Set this to the image that you built from deploy/Dockerfile.
  - name: steadycall
    newName: registry.example.com/steadycall
    newTag: latest
configMapGenerator:
  - name: configuration
    files: [steadycall.yaml]
secretGenerator:
  - name: store-secrets
    files: [secrets/ca.crt, secrets/store.crt, secrets/store.key, secrets/token-1.key]
  - name: gateway-secrets
    files: [secrets/ca.crt, secrets/gateway.crt, secrets/gateway.key, secrets/token-1.key]
  - name: sfu-secrets
    files: [secrets/ca.crt, secrets/sfu.crt, secrets/sfu.key, secrets/token-1.key]
