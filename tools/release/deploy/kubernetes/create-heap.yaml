# Makes the first server's volume, with an empty heap on it. Apply it once, before servers.yaml.
# Servers never do this themselves: one that lost its volume would start a second heap.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-oneheap-0 # The StatefulSet takes over a claim of this name.
  labels: {app.kubernetes.io/name: oneheap}
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 32Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: oneheap-create
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: create
          image: oneheap
          args: [init, --dir, /var/lib/oneheap/data]
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/oneheap}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: data-oneheap-0}
