"""An operator's tools: creating and launching clusters, certificates, enrolment, backup and restore."""
