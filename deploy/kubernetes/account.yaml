# Bind this account to a cloud identity that may use the store. genpin never calls the Kubernetes API.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: genpin
automountServiceAccountToken: false
