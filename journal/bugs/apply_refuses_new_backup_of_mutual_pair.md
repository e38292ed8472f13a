# apply_refuses_new_backup_of_mutual_pair
Status: open
- **Found by:** the tester `tables`, a model.
- **Symptom:** A table moves a saved tunnel, and creates one on the link that it leaves; the two rows name each other. The dry run passes, and `apply` refuses both rows. It works if only the new row names its partner.
- **Cause:** `diverse_from` must name an existing tunnel, so the new one is written first, beside the saved one's present path. The dry run assumes the other order.
- **Fix:** None was tried. The other order needs a provisional write of the saved tunnel without its partner, which a refusal of the new row could not safely undo.
- **Test:** None.
