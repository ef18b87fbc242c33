# runbooks-6: after a recovery of the catalog, a protected log refuses a longer retention (open)

- **Found by** an independent test, runbooks-6. A change from 7 to 30 days was refused as "a lower retention", although the recovery procedure asks to repeat recent changes of settings.
- **Cause:** the recovered catalog may have lost a raise, so it [takes an inherited limit for unlimited](operator-guards.md#protection).
- **Fix to try:** compare with the limit that the log's leader confirms.
- **Expected failure:** `TestProtectedLogAcceptsALongerRetentionAfterACatalogRecovery`.
