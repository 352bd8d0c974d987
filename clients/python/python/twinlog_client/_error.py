class TwinlogError(Exception):
    """The failure of a call, over all its attempts.

    Attributes:
        code: The error code of the API, such as "OVERDRAFT".
        not_applied: True if the call changed nothing and never will. Otherwise its outcome is unknown, and a repeat
            with the same idempotency key returns it.
        logged: True if this refusal is the permanent result of the idempotency key.
        failed_index: The index of the condition or record that caused a refusal.
        failed_balance: Whose balance has caused a refusal: "PAYER", or "RECORD" for the record at `failed_index`. None
            for other errors, and if the caller may not know it.
        logged_on_one_copy: True instead of `logged` for a decline that has one copy after a failover. A forced recovery
            can lose it, and keep an earlier attempt that was applied.
    """

    def __init__(
        self,
        message: str,
        code: str,
        not_applied: bool,
        logged: bool,
        failed_index: int,
        failed_balance: str | None = None,
        logged_on_one_copy: bool = False,
    ) -> None:
        super().__init__(message, code, not_applied, logged, failed_index, failed_balance, logged_on_one_copy)
        self.code = code
        self.not_applied = not_applied
        self.logged = logged
        self.failed_index = failed_index
        self.failed_balance = failed_balance
        self.logged_on_one_copy = logged_on_one_copy

    def __str__(self) -> str:
        return str(self.args[0])
