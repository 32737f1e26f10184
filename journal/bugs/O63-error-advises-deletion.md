# O63: an error advised a deletion that erases data

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A failed `volume resize` said "repeat the command to finish, or delete the volume". So did an adoption that may already have taken effect.

**Cause.** Creation, growth and adoption shared one message.

**Fix.** Only a failed creation advises a deletion. The refusals of `create` and `import` for an existing name no longer do either.

**Test.** The end of `TestCancelledCreationOverwritesNothingFurther`.
