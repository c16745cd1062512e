"""An independent check of the product's promises. It shares no code with the other checkers."""
