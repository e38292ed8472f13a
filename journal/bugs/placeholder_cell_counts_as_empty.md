# placeholder_cell_counts_as_empty
Status: no bug
- **Found by:** a model, by reading.
- **Symptom:** A placeholder such as `NaN` or `n/a` was suspected to count silently as an empty cell.
- **Cause:** None was found.
- **Fix:** None is needed. Tried again: `topology import` lists each placeholder with its row, and the value that it assumes instead. A table of tunnels is refused for one in a number.
- **Test:** The existing tests of the readers.
