# listed-9 (0.8.0): metrics have no TLS, and a replica without a quorum serves a revoked operator

Found by a model that read the records of that release. Open, and not attempted. Both are disclosures: neither loses data nor gives a wrong answer, and the brief's adversaries are agents.

- **Metrics.** A reader of the monitoring network sees the token and the labels. TLS on that port would be a new option, because existing scrapers use plain HTTP. A proxy that terminates TLS closes the gap.
- **Revoked operators.** A replica that is cut off receives the same messages whether or not an operator has been revoked. It can thus refuse a revoked operator only by refusing all,
  and the status is needed most when the quorum is lost. It serves only the status and the dashboard, and no write.

No test shows it: the port has no TLS option, and the replica cannot learn of the revocation.
