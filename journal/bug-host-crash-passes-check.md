# `check` passed a window in which a terminal host died

- **Found by** an independent model tester, after crashed segments became checkable. With no leader until `down`, `check` exited with 0.
- **Cause.** Only the next complete segment reported the failure, and none follows unless service resumes.
- **Invariant and fix.** A window that ends at a failure records that failure. The launcher writes a last checkpoint before it gives up the segment.
- **Limit.** That write is skipped if the previous checkpoint is still being written. A host that dies in the first second after a later `up`, before a segment has begun, is not recorded either: `check` lists that time and exits with 0.
- **Test.** `test_host_crash_invalidates_its_window_although_service_never_resumes`.
