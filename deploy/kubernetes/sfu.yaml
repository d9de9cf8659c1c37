# One forwarding node on each host with the label steadycall/sfu=true. Clients must reach the
# host's address on port 7890, UDP and TCP; behind NAT, set STEADYCALL_SFU_MEDIA_ADVERTISE.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: sfu
spec:
  # Lets the rooms of a restarted node get new standbys before the next one drains.
  minReadySeconds: 10
  selector:
    matchLabels: {app: steadycall, role: sfu}
  template:
    metadata:
      labels: {app: steadycall, role: sfu}
    spec:
      nodeSelector: {steadycall/sfu: "true"}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: 40
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      containers:
        - name: sfu
          image: steadycall
          args: [sfu, --config, /etc/steadycall/configuration/steadycall.yaml]
          env:
            - name: STEADYCALL_NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: STEADYCALL_NODE_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            # Kubernetes 1.35 and later copies these labels from the host. Without them, both are empty.
            - name: STEADYCALL_NODE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: STEADYCALL_NODE_REGION
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/region']"}}
          ports:
            - {name: media-udp, containerPort: 7890, protocol: UDP}
            - {name: media-tcp, containerPort: 7890}
            - {name: monitoring, containerPort: 7899}
          readinessProbe:
            httpGet: {path: /readyz, port: monitoring}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: monitoring}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false}
          volumeMounts:
            - {name: configuration, mountPath: /etc/steadycall/configuration}
            - {name: secrets, mountPath: /etc/steadycall/secrets}
      volumes:
        - name: configuration
          configMap: {name: configuration}
        - name: secrets
          secret: {secretName: sfu-secrets, defaultMode: 0440}
