# symlinked_database_hides_deleted_wal
Status: fixed
- **Found by:** a reviewer, a model.
- **Symptom:** With `state.db` as a symbolic link, the router acknowledged writes to a deleted write-ahead log, and a snapshot lacked the latest commits.
- **Cause:** SQLite resolves the link, and keeps the write-ahead log beside the target. The store, the snapshot and the checkpoint of recovered frames appended `-wal` to the link's path.
- **Fix:** `get_wal_path` asks SQLite's file system layer for the resolved path, which needs no open connection. Each check resolves it again, because a database that is moved and linked
  while it is open keeps its inode, but the next start would miss its write-ahead log.
- **Test:** the three tests with a linked database in tests/unit/daemon/storage.
