# A leaked server key, and labels on the metrics port

**Problem.** A review of the manual's warnings found three that described faults.

1. The remedy for a leaked server key was "a new cluster", which lost the history, the trained policy and every enrolment. A restore
   always kept the key.
2. Every `backup create` downloaded the private key, by default every five minutes. The log line `exported the server key` therefore
   could not tell whether a stolen administrator certificate had been used for that.
3. The metrics port listens on all interfaces of a host that controllers reach, and showed label values to anyone. Any CSV column
   becomes a label, such as a customer's name.

## Replacing the key

| Option | Verdict |
|---|---|
| Announce a new key over the agent protocol | The holder of the old key can announce one too |
| Sign server keys with an offline root that devices know | The right design for a fleet without a management channel. It needs a new wire format and new firmware, and deployed devices know no root. Not built |
| Serve both keys during a transition | The cluster would go on accepting forged gradients: with static X25519, the server key and a device's public key give that device's session keys |
| Replace the key file and restart one replica at a time | The key also seeds slots, cookies and the learner, so replicas would disagree. A leaked replica directory needs new certificates too |
| `backup restore --replace-server-key` | Chosen. A restore already issues new certificates and makes all earlier gradients stale. Devices keep their own keys |

Every device must still be reached by other means, and trusts the old key until then. The switch is off by default because an ordinary
restore must not cut off the fleet. A backup now downloads the private key only on its first run, and later compares public keys.

## Labels

| Option | Verdict |
|---|---|
| Bind the port to loopback | Breaks every load balancer's `/readyz` and every scrape, and the usual fix restores the leak |
| Serve labels on the admin port | Prometheus would need a certificate that can export the server key |
| Hash the values | An alert could no longer name the group |
| A bearer token derived from the server key | Chosen. Existing clusters need no new file, and a scrape without it loses only the series by label |

The token and the labels cross the monitoring network in clear text.
