# The hosts of a run. Checked against Kubernetes' schemas; NOT RUN ON A CLUSTER.
#
# A pod that dies or is evicted is replaced on its own, while the others keep training. The secret `unbroken` holds
# UNBROKEN_TOKEN and the AWS_* variables.
apiVersion: batch/v1
kind: Job
metadata:
  name: unbroken
spec:
  # Indexed only so that each pod completes once. No host uses its index.
  completionMode: Indexed
  completions: 8
  parallelism: 8
  # Failures of all pods count towards this. A job with a bug is retried too, so alert on the run's state.
  backoffLimit: 100000
  # A pod on a dead node may never be reported as terminated, so do not wait before replacing it.
  podReplacementPolicy: TerminatingOrFailed
  template:
    metadata:
      labels: {app: unbroken, role: host}
    spec:
      restartPolicy: OnFailure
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
          image: registry.example.com/unbroken:0.3.0
          args:
            - join
            - examples/gpt.py
            - --dir=s3://bucket/gpt
            - --etcd=unbroken-etcd:2379
            - --workers=2
            - --stages=4
            - --json
          envFrom:
            - secretRef: {name: unbroken}
          # The default of --memory is derived from this limit.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
