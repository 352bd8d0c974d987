package twinlog.client;

import twinlog.v1.LogOuterClass;
import twinlog.v1.LogOuterClass.ErrorCode;
import twinlog.v1.LogOuterClass.Outcome;

/** The failure of a call, over all its attempts. It is either {@link NotApplied} or {@link OutcomeUnknown}. */
public abstract class TwinlogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final LogOuterClass.Error error;

  /** The call changed nothing and never will. */
  public static final class NotApplied extends TwinlogException {
    private static final long serialVersionUID = 1;

    private NotApplied(LogOuterClass.Error error) {
      super(error);
    }
  }

  /** The call may have been applied, or may be applied later. A repeat with its idempotency key returns the outcome. */
  public static final class OutcomeUnknown extends TwinlogException {
    private static final long serialVersionUID = 1;

    private OutcomeUnknown(LogOuterClass.Error error) {
      super(error);
    }
  }

  private TwinlogException(LogOuterClass.Error error) {
    super(error.getCode().name().replace("ERROR_CODE_", "") + ": " + error.getMessage());
    this.error = error;
  }

  static TwinlogException fromError(LogOuterClass.Error error) {
    return error.getOutcome() == Outcome.OUTCOME_NOT_APPLIED ? new NotApplied(error) : new OutcomeUnknown(error);
  }

  /** Returns the cause, such as {@code ERROR_CODE_OVERDRAFT}. */
  public ErrorCode getCode() {
    return error.getCode();
  }

  /** Returns all fields of the error, among them {@code logged}, {@code failed_index} and {@code failed_balance}. */
  public LogOuterClass.Error getError() {
    return error;
  }
}
