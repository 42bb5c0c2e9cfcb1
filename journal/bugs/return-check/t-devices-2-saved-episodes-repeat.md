# t-devices-2: on a full or read-only disk, each restart of `Actor` submitted the same episodes again

- **Found by** a model tester, in the unreleased fix of [clients-1](clients-1-0.8.0-episodes-that-start-without-permission.md) (71b79d1a).
- **Symptom:** with 8 episodes per batch, 11 episodes and 4 restarts gave 4 applied gradients.
- **Cause:** a complete batch left the file `batch` only through a rewrite, whose failure was ignored.
- **Fix:** a batch gets its ID when it starts, and keeps it in both files and across restarts. Its gradient is provided only after each file that may have that ID is durably deleted, which needs no free space.
- **Cost:** on a read-only disk, each process withholds the batch that it resumed. If one of the two files is also damaged, it withholds all.
- **Test:** `test_no_episode_enters_two_gradients` in `tests/agent/test_actor_restarts.py`.
