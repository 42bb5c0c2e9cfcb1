# clients-5 (0.8.0): after `keys replace`, a stop is late on slow links

- **Found by** a model tester, with a one-way delay of 60 s.
- **Symptom:** devices stopped after 445 to 510 s, against a limit of 420 s.
- **Cause:** a device asked for the certificate only after a silence of about three round trips, and each late reply restarted that silence.
- **Fix:** if a round trip exceeds 60 s, both clients ask twice within 300 s and the one-way delay, whatever arrives. A shorter silence cannot suffice, because replies under the old key keep arriving for one delay.
- **Cost:** on such links, 8 to 22 requests of 145 bytes an hour, within a tenth of the budget. Firmware of 0.8.0 is as late as before.
- **Test:** `test_replaced_key_ends_the_lease_within_the_limit_of_a_stop`, in `tests/agent/test_acting_policy.py` and `tests/c_client/test_certificates.py`.
