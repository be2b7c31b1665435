# Removes the hosts' pods when the run has finished. Checked against Kubernetes' schemas; NOT RUN ON A CLUSTER.
#
# Give it the image and the --dir of hosts.yaml. `kubectl wait --for=condition=complete job/unbroken` waits for the end.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: unbroken-end
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: unbroken-end
rules:
  - {apiGroups: [apps], resources: [deployments], resourceNames: [unbroken], verbs: [get]}
  - {apiGroups: [apps], resources: [deployments/scale], resourceNames: [unbroken], verbs: [get, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: unbroken-end
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: unbroken-end}
subjects:
  - {kind: ServiceAccount, name: unbroken-end}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: unbroken
spec:
  backoffLimit: 100000
  template:
    spec:
      serviceAccountName: unbroken-end
      restartPolicy: OnFailure
      securityContext: {runAsNonRoot: true}
      initContainers:
        - name: wait
          image: registry.example.com/unbroken:0.4.0
          # It sleeps first, so that a finished run that was given more steps has begun again by the first look.
          command:
            - sh
            - -c
            - sleep 600; until unbroken status s3://bucket/gpt --json | grep -q '^{"state":"finished"'; do sleep 60; done
          envFrom:
            - secretRef: {name: unbroken}
          securityContext: {allowPrivilegeEscalation: false}
      containers:
        - name: scale
          image: registry.k8s.io/kubectl:v1.35.0
          args: [scale, deployment/unbroken, --replicas=0]
          securityContext: {runAsUser: 65532, allowPrivilegeEscalation: false}
