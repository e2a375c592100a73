# Hemisphere columns were ignored beside a position

- **Found by** an independent model tester: `"33.9, 70.6",S,W` became 33.9 N, 70.6 E without a message.
- **Cause and fix.** Only `lat` and `lon` took their signs from those columns. Every coordinate of a record now does.
- **Test.** `Tables/UserFileTest`, `hemisphere_columns_beside_a_position`.
