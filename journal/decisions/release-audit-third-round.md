# The audit of release 0.9.0 on separate machines

The auditor, a model, wrote none of the product.

## Questions

1. Does the recorded audit find a violation under load with real power loss? One machine cannot drop a replica's unsynced writes.
2. Does the full size give a wrong answer or lose anything on this code? Five 8-core replicas and 3,000,000 online devices do not fit 32 cores.

The first needs three 2-core replicas and an 8-core machine for the clients. The second needs the twelve machines of [the third cluster](full-size-runs.md#the-third-cluster), because fewer generators cannot produce a storm.
