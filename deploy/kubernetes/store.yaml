apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  clusterIP: None
  # Members must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: steadycall, role: store}
  ports:
    - {name: client, port: 7870}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: store
  replicas: 3
  # The first start, and a restart of all, needs every member at once.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: steadycall, role: store}
  template:
    metadata:
      labels: {app: steadycall, role: store}
    spec:
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: steadycall, role: store}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: steadycall, role: store}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      containers:
        - name: store
          image: steadycall
          args: [store, --config, /etc/steadycall/configuration/steadycall.yaml]
          env:
            - name: STEADYCALL_NODE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: STEADYCALL_STORE_ADVERTISE
              value: $(STEADYCALL_NODE_NAME).store:7870
          ports:
            - {name: client, containerPort: 7870}
            - {name: monitoring, containerPort: 7879}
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
            - {name: data, mountPath: /var/lib/steadycall}
      volumes:
        - name: configuration
          configMap: {name: configuration}
        - name: secrets
          secret: {secretName: store-secrets, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 32Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: store
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: steadycall, role: store}
