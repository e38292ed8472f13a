# rotation_deletes_new_token_if_inventory_token_is_named
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** If the inventory's token had a name, the manual's third step deleted the new token. The old one kept its admin rights while every check passed.
- **Cause:** The fix of [an earlier bug](rotation_puts_token_of_other_user_in_inventory.md) preferred any unnamed token to the inventory's present one. So the first rollout already changed the inventory, from which the third step reads the old value. That also gave the inventory a token that no router accepted yet.
- **Fix:** The inventory keeps its token while the file lists it. Its successor is the first token with the same name, which the hosts' copies show, or else the first without a name.
- **Test:** `test_rotation_of_the_manual_replaces_only_the_old_value` and `test_named_inventory_token_is_replaced_by_one_of_its_name` in tests/lab/test_tokens.py.
