import os

# No process of a test may ask a real instance metadata service for credentials.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
