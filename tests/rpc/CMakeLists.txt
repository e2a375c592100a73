skylease_add_test(rpc skylease_rpc)
