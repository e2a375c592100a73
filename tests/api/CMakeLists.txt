skylease_add_test(api skylease_api)
