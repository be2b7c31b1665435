# The hosts of a run. Checked against Kubernetes' schemas; NOT RUN ON A CLUSTER.
#
# A pod that dies or is evicted is replaced on its own, while the others keep training. The secret `unbroken` holds
# UNBROKEN_TOKEN and the AWS_* variables.
#
# This is no Job, because a Job waits twice as long after each lost pod, up to ten minutes, even with a limit for each
# index. A Deployment replaces a pod at once, also on a dead node. end.yaml removes the pods when the run has finished.
# A job with a bug is restarted too, so alert on the run's state.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: unbroken
spec:
  replicas: 8
  # After a change to this file, all hosts stop with a checkpoint before any starts with the new flags.
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: unbroken, role: host}
  template:
    metadata:
      labels: {app: unbroken, role: host}
    spec:
      # Longer than --stop-timeout, within which a pod hands over its work or writes a checkpoint.
      terminationGracePeriodSeconds: 120
      automountServiceAccountToken: false
      tolerations:
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute, tolerationSeconds: 30}
        - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute, tolerationSeconds: 30}
      # Replicas on one node would die together.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: unbroken, role: host}
      containers:
        - name: host
          image: registry.example.com/unbroken:0.4.0
          args:
            - join
            - examples/gpt.py
            - --dir=s3://bucket/gpt
            - --etcd=unbroken-etcd:2379
            - --workers=2
            - --stages=4
            - --machine=$(NODE)
            - --rack=$(ZONE)
            - --site=$(REGION)
            - --json
          env:
            - name: NODE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # Kubernetes copies these labels from the node since 1.35. Without them, the hosts have no rack or site.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: REGION
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/region']"}}
          envFrom:
            - secretRef: {name: unbroken}
          # The default of --memory is derived from this limit.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
