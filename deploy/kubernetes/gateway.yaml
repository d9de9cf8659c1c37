# Put an Ingress or load balancer that terminates TLS, and passes WebSocket, in front of this Service.
apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  selector: {app: steadycall, role: gateway}
  ports:
    - {name: http, port: 80, targetPort: http}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: gateway
spec:
  selector:
    matchLabels: {app: steadycall, role: gateway}
  template:
    metadata:
      labels: {app: steadycall, role: gateway}
    spec:
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: steadycall, role: gateway}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: steadycall, role: gateway}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      containers:
        - name: gateway
          image: steadycall
          args: [gateway, --config, /etc/steadycall/configuration/steadycall.yaml]
          env:
            - name: STEADYCALL_NODE_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # Kubernetes 1.35 and later copies these labels from the host. Without them, both are empty.
            - name: STEADYCALL_NODE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: STEADYCALL_NODE_REGION
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/region']"}}
          ports:
            - {name: http, containerPort: 7880}
            - {name: monitoring, containerPort: 7889}
          # A gateway closes its listener at SIGTERM, and Kubernetes removes the pod from the Service concurrently.
          lifecycle:
            preStop:
              sleep: {seconds: 10}
          readinessProbe:
            httpGet: {path: /readyz, port: monitoring}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: monitoring}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "1", memory: 1Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false}
          volumeMounts:
            - {name: configuration, mountPath: /etc/steadycall/configuration}
            - {name: secrets, mountPath: /etc/steadycall/secrets}
      volumes:
        - name: configuration
          configMap: {name: configuration}
        - name: secrets
          secret: {secretName: gateway-secrets, defaultMode: 0440}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: steadycall, role: gateway}
