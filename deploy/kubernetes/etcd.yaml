# An etcd for the hosts. Checked against Kubernetes' schemas; NOT RUN ON A CLUSTER.
#
# etcd stores only which host is the coordinator, so it needs no persistent volume. While its pod is down, training
# continues, but a dead coordinator cannot be replaced.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: unbroken-etcd
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: unbroken, role: etcd}
  template:
    metadata:
      labels: {app: unbroken, role: etcd}
    spec:
      automountServiceAccountToken: false
      tolerations:
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute, tolerationSeconds: 30}
        - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute, tolerationSeconds: 30}
      containers:
        - name: etcd
          image: registry.k8s.io/etcd:3.5.21-0
          command:
            - etcd
            - --data-dir=/data/etcd
            - --listen-client-urls=http://0.0.0.0:2379
            - --advertise-client-urls=http://unbroken-etcd:2379
            - --auto-compaction-retention=1h
          resources:
            requests: {cpu: 500m, memory: 512Mi}
          volumeMounts:
            - {name: data, mountPath: /data}
      volumes:
        - {name: data, emptyDir: {}}
---
apiVersion: v1
kind: Service
metadata:
  name: unbroken-etcd
spec:
  selector: {app: unbroken, role: etcd}
  ports:
    - {port: 2379}
---
# This etcd has no authentication, so only the run's own pods may connect to it and to each other.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: unbroken
spec:
  podSelector:
    matchLabels: {app: unbroken}
  ingress:
    - from:
        - podSelector:
            matchLabels: {app: unbroken}
