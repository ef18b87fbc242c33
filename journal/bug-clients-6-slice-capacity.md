# clients-6: `append` on a returned key overwrites the value

- **Found by** the independent test of the clients.
- **Cause:** the generated decoder returns slices whose capacity covers the rest of the response.
- **Fix:** keys, values and header values are clipped.
- **Test:** `TestReturnedSlicesHaveNoSpareCapacity`.
