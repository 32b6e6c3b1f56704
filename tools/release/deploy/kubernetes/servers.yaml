# One stripe: three servers on three machines. docs/operating/kubernetes.md has the steps.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: oneheap
spec:
  replicas: 3 # A stripe has exactly three.
  serviceName: oneheap
  podManagementPolicy: Parallel # No server is ready until it has met the others.
  selector:
    matchLabels: {app.kubernetes.io/name: oneheap}
  template:
    metadata:
      labels: {app.kubernetes.io/name: oneheap}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: oneheap}
      # One server in each zone, if there are three. Remove this if your machines have no zone label.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: oneheap}
      containers:
        - name: server
          image: oneheap
          env:
            - {name: ONEHEAP_CONFIG, value: /etc/oneheap/oneheap.conf}
            - {name: ONEHEAP_CAPACITY, value: 4g}
            - name: ONEHEAP_INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            - {name: OWN_HOST, value: $(POD).oneheap.$(NAMESPACE).svc}
          ports:
            - {name: heap, containerPort: 7800}
            - {name: https, containerPort: 7880}
            - {name: probes, containerPort: 7881}
          # Memory is three times the capacity. A CPU limit would pause the active, so there is none.
          resources:
            requests: {cpu: "2", memory: 12Gi}
            limits: {memory: 12Gi}
          startupProbe:
            httpGet: {path: /live, port: probes}
            periodSeconds: 5
            timeoutSeconds: 6
            failureThreshold: 120
          # The mirrors replace a stuck active by themselves, so a restart can wait.
          livenessProbe:
            httpGet: {path: /live, port: probes}
            periodSeconds: 10
            timeoutSeconds: 6
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: probes}
            # A new pod has a new address. The next must stay until DNS caches have lost the old one.
            initialDelaySeconds: 60
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 1
          lifecycle:
            # Waits, within the grace period, until the other two can serve alone, and hands over.
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - |
                    until oneheap probe safe-to-stop "$OWN_HOST:7800"; do
                      # Only a real "No" ends the wait, and not a probe that could not run.
                      if [[ $(oneheap probe ready "$OWN_HOST:7800") == No.* ]]; then exit 0; fi
                      sleep 1
                    done
                    oneheap switchover --from "$OWN_HOST"
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/oneheap}
            - {name: settings, mountPath: /etc/oneheap, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: settings
          secret:
            secretName: oneheap
            defaultMode: 0440 # A key that every user can read is refused.
            items:
              - {key: oneheap.conf, path: oneheap.conf}
              - {key: server.pem, path: credentials/server.pem}
              - {key: operator.pem, path: credentials/operator.pem}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 32Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: oneheap
  labels: {app.kubernetes.io/name: oneheap}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # Servers must find one another to become ready.
  selector: {app.kubernetes.io/name: oneheap}
  ports:
    - {name: heap, port: 7800}
    - {name: https, port: 7880}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: oneheap
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: oneheap}
---
# Leaves the probes' port to the pod's own machine, so that no other pod can crowd out a probe.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: oneheap
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: oneheap}
  ingress:
    - ports: [{port: 7800}, {port: 7880}]
